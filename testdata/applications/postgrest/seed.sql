insert into data.clinics values (1, 'Riverside', 'Europe/Lisbon', '(-9.14,38.72)', true), (2, 'Hilltop', 'America/New_York', '(-73.9,40.7)', false);
insert into data.departments values (1, 1, 'Riverside', 'riverside'), (2, 1, 'Medicine', 'riverside.medicine'), (3, 1, 'Children', 'riverside.medicine.children'), (4, 2, 'Hilltop', 'hilltop');
insert into data.accounts (id, clinic_id, email, first_name, last_name, role) values
  (1, 1, 'Marta@example.com', 'Marta', 'Simões', 'manager'), (2, 1, 'jose@example.com', 'José', 'Araújo', 'doctor'),
  (3, 1, 'ines@example.com', 'Inês', 'Faria', 'doctor'), (4, 1, 'paulo@example.com', 'Paulo', 'Gonçalves', 'patient'),
  (5, 1, 'rita@example.com', 'Rita', 'Gonçalves', 'patient'), (6, 2, 'sam@example.com', 'Sam', 'Jones', 'patient'), (7, 2, 'lee@example.com', 'Lee', 'Park', 'doctor');
insert into data.employees (id, department_id, reports_to) values (1, 1, null), (2, 2, 1), (3, 3, 2), (7, 4, null);
insert into data.patients values
  (4, current_date - 15000, null, '{"allergies": ["penicillin"], "insurer": {"name": "Medis"}}'), (5, current_date - 3000, 4, '{"allergies": []}'), (6, current_date - 9000, null, '{}');
insert into data.services values (1, 1, 'Check-up', '30 min', 45), (2, 1, 'Vaccination', '15 min', 19.5), (3, 2, 'Check-up', '1 hour', 180);
insert into data.employee_services values (2, 1), (2, 2), (3, 2), (7, 3);
insert into data.shifts values (2, 1, '09:00', '12:00'), (2, 2, '14:00', '18:00'), (3, 1, '08:30', '13:00'), (7, 1, '09:00', '17:00');
insert into data.appointments values
  (1, 1, 4, 2, 1, '[2025-06-02 08:00Z,2025-06-02 08:30Z)', 'done'), (2, 1, 5, 3, 2, '[2025-06-02 09:00Z,2025-06-02 09:15Z)', 'booked'),
  (3, 1, 4, 2, 2, '[2025-06-02 10:00Z,2025-06-02 10:15Z)', 'booked'), (4, 2, 6, 7, 3, '[2025-06-03 14:00Z,2025-06-03 15:00Z)', 'booked');
insert into data.consents values (4, 2, '[2025-01-01,)');
insert into data.records (id, patient_id, author_id, note, labels) values
  (1, 4, 2, 'Recurring headaches, advised to rest.', '[]'), (2, 5, 3, 'Headache and mild fever after vaccination.', '[{"kind": "vaccine"}]'),
  (3, 4, 3, 'Scan ordered for the headaches.', '[{"kind": "withheld"}]');
insert into data.invoices values (1, 1, 4, '2025-05-20', true), (2, 1, 4, '2025-06-02', false), (3, 2, 6, '2025-06-03', false);
insert into data.invoice_lines values (1, 1, 'Check-up', 1, 45), (2, 1, 'Check-up', 1, 45), (2, 2, 'Vaccine', 2, 19.5), (3, 1, 'Check-up', 1, 180);
insert into data.notices values (1, 1, 'staff', 'Fire drill on Monday'), (2, 1, 'doctor', 'New dosage tables'), (3, 1, 'patient', 'Flu jabs are in');
insert into data.audit_log values ('2025-06-01 10:00Z', 1, 'doctor', '10.0.0.7', 'read', '{"record": 1}'), ('2026-02-01 10:00Z', 1, 'manager', '192.0.2.4', 'export', null);
