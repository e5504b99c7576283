-- Each replica's seals of the entries that version 0.1.0 wrote. Restoring an older dump leaves this table in place.
CREATE TABLE IF NOT EXISTS audit_seals (
    digest BYTEA NOT NULL PRIMARY KEY,
    seals BYTEA NOT NULL
);
