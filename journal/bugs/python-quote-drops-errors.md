# Python's quote kept one error for two columns of one name

**Found by** a trial of the clients. For `SUM(cost), SUM(age)` it gave only the smaller, 450 times too low.

**Cause.** The errors were a dictionary by column name.

**Fix.** A second `sum` is `sum.1`, as pandas would name it. A list would have broken every program that looks an error up by name.

**Test.** `test_a_quote_keeps_the_errors_of_columns_with_one_name`.
