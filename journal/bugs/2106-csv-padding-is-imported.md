# 2106: `import` kept a CR or a space at the end of each cell

**Found by.** an independent model that tested `import` with files as programs save them.

**Cause.** The names of the header were trimmed, which hid that the rows had CR CR LF or padding too.

**Fix.** A cell that is padded like its name in the header is refused. Refusing the header alone broke files with clean rows.

**Test.** `TestMalformedFileIsRefused`.
