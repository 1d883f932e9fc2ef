-- A promotion takes 5% off every lot without bids in a fifth of the categories.
\set count :categories / 5
\set first random(0, 4) * :count
\set last :first + :count - 1
UPDATE lots SET price = greatest(1, price * 0.95) WHERE category_id BETWEEN :first AND :last AND bid_count = 0;
