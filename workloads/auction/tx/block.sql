-- A seller blocks a buyer, who loses all that seller's lots, or lifts the block.
\set buyer random(0, :users / 25 - 1) * 25 + 3
\set seller :buyer / 25 * 10
WITH lifted AS (DELETE FROM blocks WHERE buyer_id = :buyer AND seller_id = :seller RETURNING 1)
INSERT INTO blocks SELECT :seller, :buyer WHERE NOT EXISTS (SELECT FROM lifted) ON CONFLICT DO NOTHING;
