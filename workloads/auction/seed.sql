-- Everything counts from 0. A category has :lots lots, of which the first are the popular ones.
-- Every tenth account sells, and those with low numbers sell the most.
INSERT INTO accounts
SELECT u, 'member' || u, CASE WHEN u % 7 < 4 THEN 'US' WHEN u % 7 < 6 THEN 'DE' ELSE 'JP' END
FROM generate_series(0, :users - 1) AS u;

INSERT INTO lots (id, seller_id, category_id, title, condition, status, ships_to, featured, price, ends_at)
SELECT l, least(l * 7919 % (:users / 10), l * 6007 / 13 % (:users / 10)) * 10, l / :lots,
       (ARRAY['Vintage', 'Boxed', 'Signed', 'Restored', 'Rare'])[1 + l % 5] || ' ' ||
       (ARRAY['camera', 'watch', 'guitar', 'bicycle', 'lamp', 'atlas', 'radio'])[1 + l % 7] || ' no. ' || l,
       CASE WHEN l % 11 < 3 THEN 'new' WHEN l % 11 < 10 THEN 'used' ELSE 'parts' END,
       CASE WHEN l % 19 = 18 THEN 'draft' ELSE 'live' END,
       CASE l % 6 WHEN 4 THEN ARRAY['US'] WHEN 5 THEN ARRAY['DE', 'JP'] END,
       l % :lots = 6 AND l / :lots < 8, 5 + l * 613 % 20000 / 100.0,
       now() + (20 + l * 4801 % 14400) * interval '1 second'
FROM generate_series(0::bigint, :categories * :lots - 1) AS l;

INSERT INTO bids (lot_id, bidder_id, amount, placed_at)
SELECT id, (id * 31 + n * 977) % :users, price - n, now() - n * interval '10 minutes'
FROM lots, generate_series(0, 3) AS n WHERE n < id % 5 AND status = 'live';

UPDATE lots SET bid_count = id % 5, leader_id = id * 31 % :users WHERE id % 5 > 0 AND status = 'live';

INSERT INTO watches
SELECT DISTINCT u, (u + n * 17) % :categories * :lots + (u * 13 + n * 101) % (4 + n * n * 10) % :lots
FROM generate_series(0, :users - 1) AS u, generate_series(0, 7) AS n WHERE n <= u % 8;

INSERT INTO blocks
SELECT u / 25 % (:users / 10) * 10, u FROM generate_series(3, :users - 1, 25) AS u;

INSERT INTO orders (lot_id, seller_id, buyer_id, total, sold_at, paid_at, stars)
SELECT id, seller_id, id * 53 % :users, price, now() - id % 240 * interval '1 hour',
       CASE WHEN id % 9 > 0 THEN now() - id % 240 * interval '59 minutes' END,
       CASE WHEN id % 3 > 0 THEN 5 - id % 7 / 5 - id % 31 / 30 * 3 END
FROM lots WHERE id % 2 = 0;
