\set n random(0, :users - 1)
UPDATE people SET active_at = now() WHERE id = person(:n);
