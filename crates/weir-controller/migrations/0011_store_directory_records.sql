-- 1 if `directory` holds a whole directory as earlier releases encoded it. With 2, its records are the rows below.
ALTER TABLE signed_state ADD COLUMN format BIGINT NOT NULL DEFAULT 1;

-- `id` and `value` together are the encoded record. Restoring an older dump leaves a stale table.
DROP TABLE IF EXISTS directory_records;
CREATE TABLE directory_records (
    id BYTEA NOT NULL PRIMARY KEY,
    version BIGINT NOT NULL,
    value BYTEA NOT NULL
);
CREATE INDEX directory_records_by_version ON directory_records (version);

DROP TABLE IF EXISTS directory_deltas;
