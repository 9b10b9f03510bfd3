# One check decides what leaves

Five leaks of 0.6.0 had one form: a route checked its selection, and the export then added what the proof needed. `Contents` now lists what a finished output has: the sensors whose definitions or amendments it discloses, its series records,
and the readings outside its pages' ranges. A `Recipient` says which of those it may learn. There are two: that of an exhibit's sites, and the holder of a limited token.

## Withholding another site's annotations

A check can only refuse, and most exhibits of a moved device would have been refused. So a `site_series` got a second salted entry with the digest of its site id. An exhibit shows that entry, and withholds the first unless the site is covered.

| Option | Why it lost |
|---|---|
| Withhold by the record's home | One sensor is the home of every site that it has served, so a maker could pass off the exhibit's own shift as another site's |
| The digest in the header | The header goes to every recipient whose summaries list the record, without a salt |
| The site id instead of its digest | A home that has moved on would disclose the name of a third site |

A withdrawal used to apply whatever site it stated. With a digest of another site, a maker could have shown or withheld it at will, so such a one has no effect.

## What remains

An amendment's fields for one sensor are one entry. The exhibit of a site therefore has the later descriptions of a device that has left it, with their site, position and attributes. A limited token gets no such file.
