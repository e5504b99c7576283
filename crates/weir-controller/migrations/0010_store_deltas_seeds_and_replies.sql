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

-- The command that made each write in `admin_writes`, and its reply if that was its only write.
DROP TABLE IF EXISTS command_writes;
CREATE TABLE command_writes (
    write_count BIGINT NOT NULL PRIMARY KEY,
    command_id BIGINT NOT NULL,
    reply BYTEA NOT NULL
);
CREATE INDEX command_writes_by_command ON command_writes (command_id);
