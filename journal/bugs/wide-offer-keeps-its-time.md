# A wide job that was far too dear was offered almost nothing

**Found by** a tester of 0.6.0, who once saw an offer of ρ = 10⁻⁹ where 0.047 fitted. That run was not kept. The test below was offered a tenth of what fitted.

**Cause.** `Claim.Cheaper` took the whole saving from a wide claim's part for noise, and kept its part for time. Where the room was less than that part, nothing was left for noise. But a cheaper job pays less for time too.

**Fix.** Time keeps at most an eighth of the cheaper claim. The offer is still planned and checked before it is made.

**Test.** `TestAWideJobThatIsFarTooDearIsOfferedMostOfWhatFits`.
