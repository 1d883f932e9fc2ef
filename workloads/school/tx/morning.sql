-- A school takes the day's register afresh, and tells everyone.
\set form random(0, :users / 50 - 1)
BEGIN;
INSERT INTO attendance SELECT id, current_date, school_id, 'present' FROM people WHERE school_id = school_of(:form) AND kind = 'student'
ON CONFLICT (student_id, day) DO UPDATE SET status = 'present';
INSERT INTO announcements (school_id, author_id, title) VALUES (school_of(:form), person(school_of(:form) * 50 + 49), 'Good morning');
COMMIT;
