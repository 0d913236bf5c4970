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
