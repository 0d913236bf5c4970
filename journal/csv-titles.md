# Rows above the header of a CSV file

## Problem

Release 0.4.0 had two silent faults in what it took for titles.

- The header was the row with the most known names, and then with the most words. A second header with one more column won, and the 48 data rows above it were dropped.
- A zone counted only after `time zone`, `times` or `timestamps`, so `Logged in Pacific time` was ignored and every row was hours off. After those words, a dozen patterns tried to
  understand the sentence: negations, seasons, conversions, remarks on the export. Seven entries of this journal added to them, and several of those fixes caused the next bug.

## The zone

| option | result |
| --- | --- |
| more patterns | not built: those entries show that it does not converge |
| require a zone for every file with a title | not built: most titles name only a station, and those files are read correctly |
| let a set `TZ` confirm a doubtful title, as 0.4.0 did | `TZ` is often set for the whole machine, so `All times are Pacific Time` was read as Berlin time there |
| read one fixed form, and require `--time-zone` for any other hint (chosen) | a hint only has to be noticed, not understood, so its patterns can be wide |

The cost is that files such as `Times are UTC (local time is UTC+2)` or `Exported at 09:00 UTC`, which 0.4.0 read correctly, now need the option.
The first fixed form also refused `Times in UTC (24-hour clock)`, `UTC+1, no DST` and `Pacific Standard Time (UTC-8)`; it now allows those. Its first pattern for a bare
offset matched the longitude `+151.21`. A title still passes unnoticed if it has no abbreviation, no offset and no word for time in the listed languages, as in `As in Sydney`.
The note on local time is then the only sign.

## The header

Taking the first row with the required names was rejected on paper: loggers also list their columns in a comment, above further titles. So the best row still wins, unless a row above it
is data. The best header above that row is then used, and without one the file is refused. A later header is followed if it has the same headings for the columns that are read.
Another heading may mean another unit or zone, so it is refused. A note now counts the title rows.

## Checked

161 variants of three sample files (other delimiters, titles, date and number forms) are read or refused as by 0.4.0.
