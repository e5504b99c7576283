-- When a controller last found that the database had been restored.
ALTER TABLE network ADD COLUMN restored_at BIGINT NOT NULL DEFAULT 0;
-- When a controller first saw this schema. Admin credentials without an issue time count from it.
ALTER TABLE network ADD COLUMN upgraded_at BIGINT NOT NULL DEFAULT 0;
-- 1 if using the token revokes the name's older credentials even though the database lists none.
ALTER TABLE invitations ADD COLUMN is_replacement BIGINT NOT NULL DEFAULT 0;
