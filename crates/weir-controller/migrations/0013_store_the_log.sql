-- Restoring a dump of an earlier release leaves these tables in place, so it loses no change.

-- The network's state. Each block is signed and encrypted, and names the hash of the one before it.
CREATE TABLE IF NOT EXISTS log_blocks (
    sequence BIGINT NOT NULL PRIMARY KEY,
    hash BYTEA NOT NULL,
    block BYTEA NOT NULL,
    -- 1 if a replica that had caught up wrote the row.
    is_served BIGINT NOT NULL
);

-- The private signing keys, encrypted, for the other replicas. Relays copy the log, so it must not hold them.
CREATE TABLE IF NOT EXISTS signing_keys (
    public_key BYTEA NOT NULL PRIMARY KEY,
    sealed_authority BYTEA NOT NULL
);

-- Each device's latest renewal. Losing a row changes no access.
CREATE TABLE IF NOT EXISTS device_contacts (
    name TEXT NOT NULL,
    generation BIGINT NOT NULL,
    contact BYTEA NOT NULL,
    PRIMARY KEY (name, generation)
);

-- The random inputs of undelivered tokens. They give no token without the signing key.
CREATE TABLE IF NOT EXISTS delivery_seeds (
    id BIGINT NOT NULL PRIMARY KEY,
    seed BYTEA NOT NULL,
    expires_at BIGINT NOT NULL
);

-- The newest log entry that a relay is known to hold.
ALTER TABLE network ADD COLUMN replicated_version BIGINT NOT NULL DEFAULT 0;
-- The sum of the milliseconds for which replicas have asked the others to delay enrollments.
ALTER TABLE network ADD COLUMN requested_delay BIGINT NOT NULL DEFAULT 0;

DROP TABLE merges;
DROP TABLE edit_versions;
DROP TABLE admin_writes;
DROP TABLE command_writes;
DROP TABLE delivery_leases;
DROP TABLE sync_progress;
DROP TABLE token_seeds;
