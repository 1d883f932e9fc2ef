\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set assignment :course * 100
UPDATE assignments SET published = NOT published WHERE id = :assignment;
