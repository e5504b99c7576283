-- 64 bits of an HMAC of the entry, under a key that the database lacks. 0 in older entries.
ALTER TABLE audit_log ADD COLUMN tag BIGINT NOT NULL DEFAULT 0;
