# Reading spreadsheets

## Problem

Inventories come from spreadsheets in many locales. The worst outcome is a silent misreading: `1.200` J as 1.2 or as 1,200.

## Choices

These were decided by argument, and then checked against generated variants.

- **Delimiter.** `csv.Sniffer` guesses from character counts, which decimal commas and title rows disturb. We know the
  column names, so we take the row and delimiter that match most of them.
- **Decimal mark.** Only a cell with one mark and three digits after it is ambiguous. The other cells of its column
  decide, then those of the file, then the delimiter's convention. A conflict is refused, with both spellings.
- **Encoding.** UTF-8 only. A guessed legacy code page can silently change an id. The error says how to save the file.
- **Library.** The `csv` module is fast enough, and ids stay text. A data-frame library would be a large dependency for this one use.
- **Missing values** are drawn from the scenario with the sensor's id as the key, so that inserting a row does not
  change another sensor's costs.

## Check

Of 62 variants of the template, 40 gave the expected plan, 20 were refused with their cause (such as `#DIV/0!`, a totals
row, `45 m`, or a control character in an id), and one changed an id on purpose. None was misread. One crashed when it
printed a non-ASCII id under an ASCII locale. A separate check of readings files added `99.2%` and `n/a`.
Of 28 variants of a scenario file, none was misread.

## Loggers' exports

Seventeen small files were misread, or refused for the wrong cause. Fahrenheit gave a risk of 0.731 for 0.881, a fraction of humidity 0.166 for 0.915, and
`25.06.14` became 2014. All now give the right value or name the cause.

- **Units are never guessed.** A column is refused if another unit makes its implausible values plausible, and the error has the `--column` option to paste.
  Fifteen affine conversions are a table; Pint would be a large import for them.
- **Codes such as -9999.** Leaving them to the check for faulty sensors excluded a sensor with two codes in five rows. Making all of them missing would hide a
  broken sensor. So those before the last plausible value become missing, and those after it stay.
- **Two-digit years.** `14/06/25` is as ambiguous as `25.06.14`, and refusing both would break files that worked. Year first is never chosen. It causes a refusal
  only if it makes the dates lie closer together, or equally close and more recent.
- **Ten digits** are `YYYYMMDDhh` if the whole column fits that form, and otherwise Unix seconds.
- **Ids.** Lowercasing would change enrolled ids, from which keys derive. An id takes its enrolled spelling instead. `gateway enroll` refuses two spellings of a farm,
  because a wrong merge would be in a certificate.

Of 280 generated variants of the four kinds of file, none crashed. One change gave a wrong result in two kinds: the rows of farm `hillside.` were skipped as another farm's.
A file without its id column showed that several stations' rows merged if their times differed. Both are fixed, and a no-break space is now a space.
Spreadsheet date serials, totals rows and units inside cells are still refused, with their row.

## Fahrenheit below 60

Such a column passed as Celsius. We first looked for a test on the values, with the simulator's year of weather (TMY3 station 723170) in Fahrenheit. Of the
windows that stay at or below 60, each rule refuses:

| rule | one day, of 106 | seven days, of 45 |
| --- | --- | --- |
| the median is above 40 | 46 | 4 |
| a day's mean is above 40 | 50 | 29 |
| two dew points are above 35 | 50 | 34 |

None refuses a window in Celsius, but none can be complete: a frosty day in Fahrenheit is a summer day in Celsius. So **the unit must be stated**, by the
heading or by `--column`, whenever the values fit several. That also covers rain in inches and wind in mph. A heading of `temperature_c` over Fahrenheit
is a false statement, which only the values can expose. There the daily mean remains as a second check, because it needs no second channel. It requires a
quarter of a sensor's rows, so that a heat wave does not stop `sensor run`.

A zone abbreviation such as `PDT` in a heading, a title or a `time_zone` column was ignored in the same way. It must now be one of the local zone's.

## Dotted dates, standard time and empty rows

Dots were taken to mean the day first, which put a month between 23:45 and midnight of a month-first logger. Refusing every dotted file without a day above 12 would refuse each European file of a month's first
days. So such a file is refused only if its dates lie closer together with the month first, and otherwise a note states the order.

A logger on standard time shows itself only by a time in the skipped hour of spring. That is refused, except for the instant of the change alone, which a logger that follows summer time may write in the old time.
A summer's file shows nothing, so the note names the standard zone, and `gateway readings delete` undoes an import. It compares values as well as times: by time alone, it would also delete the
rows of a correct import that came after the wrong one.

Skipping rows without values was not enough. A row with one value, or a final run of `-9999`, also overwrote good readings, so an import now merges cell by cell.
