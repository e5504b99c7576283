-- The changes of each recent directory, for the other replicas. Restoring an older dump leaves stale tables.
DROP TABLE IF EXISTS directory_deltas;
CREATE TABLE directory_deltas (
    version BIGINT NOT NULL PRIMARY KEY,
    sealed_authority BYTEA NOT NULL,
    delta BYTEA NOT NULL
);

-- The random inputs of the tokens of each unfinished invitation request. They give no token without the signing key.
DROP TABLE IF EXISTS token_seeds;
CREATE TABLE token_seeds (
    request_id BIGINT NOT NULL,
    seed BYTEA NOT NULL,
    PRIMARY KEY (request_id, seed)
);

-- The commands that have added a signing key.
DROP TABLE IF EXISTS key_rotations;
CREATE TABLE key_rotations (
    command_id BIGINT NOT NULL PRIMARY KEY
);
