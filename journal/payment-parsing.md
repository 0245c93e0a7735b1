# Parsing payments

## Problem

The whole path has about 2.5 µs per event on one core. A prototype that predates the product spent 430 to 540 ns of that
in Jackson's streaming parser and generator. The rules for a payment are strict (repeated fields, surrogates, nesting), and
a parser that accepts one malformed ID can make two different payments equal.

## Options

`LibraryBenchmark`, feature `payments`, 4 M records after 4 M of warm-up, 1,000 merchants, thread CPU time of the
processing step, store lookups included. The machine had a load of about 60 on 32 cores, which inflates every figure; the
variants ran at the same time, three times.

| Variant | ns per record |
| --- | --- |
| A scanner for the plain form, Jackson for the rest (chosen) | 930, 1,083, 1,100 |
| Jackson for every value | 1,420, 1,813, 1,624 |
| The scanner, but no `WindowedSet.prefetch` | 1,389, 1,750, 1,515 |

So the scanner alone gains about 550 ns, and announcing the IDs of up to 512 records about 500 ns. The Jackson row includes
the strict UTF-8 decoding and the escaping of the ID that this path needs. In a profile with 4,400 merchants, 63% of the
step was inside the store; the scanner was 6% and the result writer 4%.

## Why it is safe

The scanner only accepts or abstains, so Jackson decides every rejection and every escape. A test mutates 200,000 values
and requires the same payment from both whenever the scanner accepts. Removing the scanner's check for leading zeros fails
that test.

Jackson parses characters, not bytes: its byte parser detects UTF-16 and is lenient about malformed UTF-8.

## Wrong guess

A flight recording put 18% of the time in staging the output record, and showed no result writer at all. An interval-timer
profile of the same job put emitting at 3%. The recorder's attribution was misleading, and nothing was changed for it.
