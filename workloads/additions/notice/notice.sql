\set road random(1, 900)
UPDATE notices SET message = 'Route ' || :road::int || ' is closed', revision = revision + 1, posted_at = now() WHERE id = 1;
