-- A few old jobs, far apart, get another price. That is 100 rows at peak.
\set step 2250 * (3 + :history)
\set first random(1, :step)
UPDATE jobs SET price = price + 1 WHERE id IN (SELECT :first + n * :step FROM generate_series(0, :users / 2500) AS n) AND status = 'done';
