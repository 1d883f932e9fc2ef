\set form random(0, :users / 50 - 1)
\set student :form * 50 + random(0, 29)
\set luck random(0, 9)
INSERT INTO attendance VALUES (person(:student), current_date, school_of(:form), CASE :luck WHEN 0 THEN 'absent' WHEN 1 THEN 'late' ELSE 'present' END)
ON CONFLICT (student_id, day) DO UPDATE SET status = excluded.status;
