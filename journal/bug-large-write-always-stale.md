# A large write never succeeded in a busy partition

Found by a model-run test of the client.

## How it showed

A value of 16 MB over 10 Mbit/s, beside 8,000 writes/s, was uploaded five times and then timed out.

## Cause

A first attempt is refused if its position is 65,536 writes old on arrival. Every upload took that long.

## Fix

After the second such refusal, and only if no attempt can have applied, the client sends the write without an ID. It never resends that attempt after
an unknown outcome. Clearing `is_first_attempt` instead would only raise the limit to between 131,072 and 262,144 writes.

## Test

`TestWriteThatIsAlwaysStaleIsSentOnceWithoutAnID` in client.

## Cost

Such a write is uploaded three times, and a lost leader during the last upload makes its outcome unknown.
