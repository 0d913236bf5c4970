# Damage to a gateway's files

## Problem

Damage was recognized by two of SQLite's error codes. A flipped bit could therefore stop every start, fail every write, or change an answer unnoticed.
A damaged store of readings was set aside whole, although uplinks cannot be collected again.

## Design

Each open compares the schema with the one that the migrations produce, tries a write, and runs `integrity_check`. A format version that is one bit away from
the one whose schema the file has counts as damage, so each migration must change the schema.

| file | redundancy | after damage |
| --- | --- | --- |
| `outbox.sqlite` | a checksum per row | The row is ignored, or the file replaced. No promise rests on it. |
| `readings.sqlite` | a checksum per sensor and day; each key in the table and its indexes | The file is renamed `unsalvaged-*`, and intact days are merged into a new one, below newer values. A start repeats an interrupted salvage. |
| `farm.sqlite` | two indexes that repeat each table | It is rebuilt from two copies that agree, or refused if there are none. |
| `mqtt.json`, `clock.json` | a checksum; the client id as a file's name | They are written again. |

## Rejected

- Repairing the readings in place with SQLite's backup. It needs an intact header, and about three times the space.
- A chunk's key in its checksum. The migration would rewrite up to 1 GiB. A read compares the index's key with the table's instead.
- Two copies of a series' key. They show damage, but not which is right, so one flip would cost a sensor's whole history. A third index decides.
- Comparing the schema's text, which `ALTER TABLE` may write differently in another release of SQLite.

## What failed first

- The salvage trusted a lookup by rowid. A flipped rowid then gave one sensor another's day, in 1 of 1,144 flips. The row's own key is now compared too.
- Only renames and commits held the lock. By reading, that is too little: SQLite opens and deletes the journal by name, so it could meet that of the new file.
- The salvage committed every 64 chunks. On a loaded disk, that of 978 MB had not ended when the run did. It now commits every 4 MiB.

## Results

The flips cover the header and every byte near content, in small files. Each was followed by an open, reads and a write, in one process.

| file | flips | outcome |
| --- | --- | --- |
| `outbox.sqlite` | all 8,952 | No error and no wrong answer. |
| `readings.sqlite`, 12 days on one page | all 12,584 | No error and no wrong answer. 9,983 lost nothing, 2,466 one day, and 135 more, of which 20 the whole page. |
| `farm.sqlite` | every 23rd: 1,505 | All data intact. |
| the same, with the journal of a crash | every 13th: 2,663 | All data intact. |

The repair first read every file as the newest format, and the check followed the migrations. The migration for kinds of label rebuilds the copies of `observations` from the table.
So of 1,508 flips in a `farm.sqlite` of 0.4.0, 439 were refused, 8 raised another error, and **38 went undetected** and changed what was read. The check now comes first, and the repair uses the file's own format:
the newest that its header or any name in its schema shows. Of the same flips, 1,505 then left all data intact. One, which raises the header's version to the next, is refused.
The other two changed the case of a letter in the schema: the gateway opened both files, and the comparison could not read them.

Four processes wrote and reopened one store while two of them replaced it 146 times. None of 9,656 confirmed rows was lost. Two simultaneous salvages can leave
unused `unsalvaged-*-wal` and `-shm` files.

Single runs on busy machines, with the file in the page cache. An SD card will be slower, and a starting gateway serves nothing meanwhile.

| size of `readings.sqlite` | open | open with one page erased |
| --- | --- | --- |
| 195 MB | 0.6 s | 14 s, with 77 MB of memory; 3 of 140,000 days lost |
| 978 MB | 4.9 s | not measured |
