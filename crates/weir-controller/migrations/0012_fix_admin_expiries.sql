-- Admin certificates of earlier releases have no expiry. Theirs is fixed once, so that no later setting extends it.

-- `admin_credential_lifetime` in seconds, at the first start on this schema.
ALTER TABLE network ADD COLUMN upgrade_admin_lifetime BIGINT NOT NULL DEFAULT 0;
-- The expiry that an earlier release stored last for this admin, or 0. A row from before a restoration may lack a
-- renewal, so it does not count.
ALTER TABLE enrollments ADD COLUMN upgrade_expires_at BIGINT NOT NULL DEFAULT 0;
UPDATE enrollments SET upgrade_expires_at = expires_at WHERE kind = 'admin' AND (
    (SELECT restored_at FROM network) = 0
    OR EXISTS (
        SELECT 1 FROM audit_log, network
        WHERE subject = enrollments.name AND action IN ('enroll', 're-enroll', 'renew') AND recorded_at > restored_at
    )
);
