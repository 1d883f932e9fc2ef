\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set student :form * 50 + random(0, 29)
\set thread :course * 100 + random_zipfian(0, 3, 1.3)
INSERT INTO thread_reads (person_id, thread_id) VALUES (person(:student), :thread) ON CONFLICT (person_id, thread_id) DO UPDATE SET read_at = now();
