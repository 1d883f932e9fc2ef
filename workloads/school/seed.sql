-- schema.sql says how things are numbered.
INSERT INTO schools SELECT f, 'School ' || f FROM generate_series(0, :users / 50 - 1) f WHERE school_of(f) = f;

INSERT INTO people
SELECT person(n), school_of(n / 50),
       (CASE WHEN n % 50 < 30 THEN 'student' WHEN n % 50 < 46 THEN 'parent' WHEN n % 50 < 49 THEN 'teacher' ELSE 'office' END)::person_kind,
       ('{Alex,Bo,Cam,Dee,Em,Flo,Gil,Hal,Ira,Jo,Kit,Lou}'::text[])[1 + draw(n, 1, 12)], 'Family ' || draw(n, 2, 900),
       CASE WHEN n % 50 < 30 THEN 7 + n / 50 % 6 END
FROM generate_series(0, :users - 1) n;

-- One parent in four has a second child, in the next form.
INSERT INTO guardianships SELECT person(n), person(n - 30) FROM generate_series(0, :users - 1) n WHERE n % 50 BETWEEN 30 AND 45;
INSERT INTO guardianships
SELECT person(n), person(n + 50 - 16) FROM generate_series(0, :users - 51) n
WHERE n % 50 BETWEEN 30 AND 45 AND n % 4 = 0 AND school_of(n / 50 + 1) = school_of(n / 50);

INSERT INTO courses
SELECT f * 10 + k, school_of(f), subject, subject || ' ' || f
FROM (SELECT f, k, coalesce(('{Maths,English,Science,History,French,Music}'::text[])[k + 1], 'Study skills') AS subject
      FROM generate_series(0, :users / 50 - 1) f, generate_series(0, 9) k WHERE k < 6 OR k = 9 AND school_of(f) = f) c;

INSERT INTO enrollments
SELECT n / 50 * 10 + k, person(n), 'student', CASE WHEN k = 5 AND draw(n, 3, 5) = 0 THEN now() - interval '20 days' END
FROM generate_series(0, :users - 1) n, generate_series(0, 5) k WHERE n % 50 < 30;
INSERT INTO enrollments SELECT school_of(n / 50) * 10 + 9, person(n), 'student' FROM generate_series(0, :users - 1) n WHERE n % 50 < 30;
INSERT INTO enrollments SELECT id, person(id / 10 * 50 + 46 + id % 10 % 3), 'teacher' FROM courses;

-- In each course, number 0 is a draft, 1 and 2 are still open, and 3 is being marked.
INSERT INTO assignments
SELECT id * 100 + k, id, ('{Worksheet,Essay,Quiz,Project}'::text[])[1 + draw(id * 100 + k, 4, 4)] || ' ' || 40 - k, 10 * (1 + draw(id * 100 + k, 5, 5)), k > 0,
       date_trunc('hour', now()) + (3 - k) * interval '5 days' - (2 + draw(id, 6, 96)) * interval '1 hour'
FROM courses, generate_series(0, 5 + draw(id, 7, :assignments)) k;

INSERT INTO submissions (assignment_id, student_id, submitted_at)
SELECT a.id, e.person_id, least(now(), a.due_at) - draw(a.id + luck(e.person_id, 0) * 7919, 8, 200000) * interval '1 second'
FROM assignments a JOIN enrollments e ON e.course_id = a.course_id AND e.role = 'student'
WHERE a.published AND draw(a.id + luck(e.person_id, 1) * 7919, 9, 100) < CASE WHEN a.id % 100 < 3 THEN 25 ELSE 93 END;

INSERT INTO grades
SELECT s.assignment_id, s.student_id, a.points * (40 + draw(a.id + luck(s.student_id, 2) * 7919, 10, 61)) / 100.0, a.id % 100 > 3,
       least(now(), s.submitted_at + interval '4 days')
FROM submissions s JOIN assignments a ON a.id = s.assignment_id
WHERE a.id % 100 > 3 OR a.id % 100 = 3 AND luck(s.student_id, 3) < 128;

INSERT INTO attendance
SELECT person(n), current_date - d, school_of(n / 50),
       CASE WHEN draw(n * 100 + d, 11, 100) < CASE WHEN n % 17 = 0 THEN 25 ELSE 3 END THEN 'absent' WHEN draw(n * 100 + d, 12, 20) = 0 THEN 'late' ELSE 'present' END
FROM generate_series(1, 20) d, generate_series(0, :users - 1) n WHERE n % 50 < 30;

INSERT INTO announcements (school_id, course_id, author_id, title, created_at)
SELECT school_id, id, person(id / 10 * 50 + 46 + id % 10 % 3), 'About ' || title, now() - draw(id * 100 + k, 13, 100000) * interval '1 minute'
FROM courses, generate_series(1, draw(id, 14, 12)) k;
INSERT INTO announcements (school_id, author_id, audience, title, created_at)
SELECT id, person(id * 50 + 49), CASE k % 3 WHEN 0 THEN '{teacher,office}' WHEN 1 THEN '{parent}' ELSE '{student,teacher,parent,office}' END::text[],
       'Notice ' || k, now() - k * interval '31 hours'
FROM schools, generate_series(1, 40) k;

INSERT INTO threads
SELECT id * 100 + k, id, person(id / 10 * 50 + draw(id * 100 + k, 15, 30)), 'Question ' || k, k = 3, now() - (1 + k) * interval '30 hours'
FROM courses, generate_series(0, CASE WHEN id % 10 = 9 THEN 90 ELSE 3 + draw(id, 16, 20) END) k;

INSERT INTO posts (thread_id, author_id, body, hidden, created_at)
SELECT id, CASE WHEN draw(id * 100 + k, 17, 8) = 0 THEN person(course_id / 10 * 50 + 46 + course_id % 10 % 3) ELSE person(course_id / 10 * 50 + draw(id * 100 + k, 18, 30)) END,
       'I got a different answer for part ' || k || '.', draw(id * 100 + k, 19, 40) = 0, last_post_at - k * interval '17 minutes'
FROM threads, generate_series(0, draw(id, 20, 4) * draw(id, 21, 6)) k;

INSERT INTO thread_reads
SELECT person(course_id / 10 * 50 + draw(id * 100 + k, 22, 30)), id, last_post_at + (draw(id * 100 + k, 23, 5) - 1) * interval '1 hour'
FROM threads, generate_series(1, 6) k ON CONFLICT DO NOTHING;
