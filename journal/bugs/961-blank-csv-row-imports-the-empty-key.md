# A blank CSV row was imported as the empty key

**Found by** an independent model that tested clients, as a lead.

**Symptom.** Under a header with `key_base64`, a row such as `,,` set the empty key to the empty string, and ` ,,` wrote a key of one space. Without a column `key`, it stopped the import.

**Cause.** A dump wrote a blank key with a blank value as such a row, so `import` skipped blank rows only without that column.

**Fix.** A dump writes that key as an apostrophe and base64, which 0.2.0 also imports. `import` skips blank rows. Under the exact header of a dump the row is ambiguous, and gets an error that says so.

**Cost.** A CSV dump of 0.2.0 with such a record must be made again.

**Test.** importer `TestBlankRowIsNoRecord` and `TestBlankRowInADumpIsRefused`; contents `TestCSVIsLosslessAndHasNoFormula`.
