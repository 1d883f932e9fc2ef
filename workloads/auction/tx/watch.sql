-- A new lot on a watchlist pushes out one of the others.
\set account random(0, :users / 5 - 1) * 5 + random(0, 3)
\set lot random(0, :categories - 1) * :lots + random_zipfian(0, :lots - 1, 1.05)
BEGIN;
DELETE FROM watches WHERE account_id = :account AND lot_id = (SELECT max(lot_id) FROM watches WHERE account_id = :account);
INSERT INTO watches VALUES (:account, :lot) ON CONFLICT DO NOTHING;
COMMIT;
